# hang-1334: `recover` refused a local cluster that had a spare member

**Fixed** in 0.7.0, and in no release before it. **Found by** a tester, a model, on real processes.

**How it showed.** After `add metadata` and `down`, `recover` said that three members were listed and four folders were there. A list of four is invalid, and `remove` needs the metadata that is to be recovered.

**Cause.** It wanted each list to be exactly the folders at hand.

**Fix.** The lists must agree, and everyone on them needs a folder. The others get the recovered state too, and stay spares.

**Test.** The end of `MemberChangeTest`.
