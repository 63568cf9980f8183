# Bugs in the brokers

- An append's timeout was a fixed second, so a broker whose answers always took longer confirmed nothing, however often it
  was asked. The timeout now doubles. Found by rereading the resend path; `answersThatTakeLongerThanTheFirstTimeoutStillCount`.
- A tail repair filled its holes one after another and gave up at the first lost message, so with a tenth of the messages lost a
  takeover could take over a minute. It now fills 16 side by side. Found when an unrelated change shifted a seed of
  `aTailFoundAmidAppendsAndLostMessagesCoversAllThatIsEverConfirmed`; 4 of its first 150 seeds failed before, and none does now.
- Above capacity, giving up on one lagging broker made a writer give up on all three. A profile of an overloaded run found it; `BrokerPlacementTest.abandoningWhatNoBrokerHasConfirmedShunsNone`.
- A full broker could not free part of a merged file, which is larger than the fixed reserve. Found by rereading the merge;
  `aFullDiskStillHasRoomToFreePartOfAMergedFile`.
- A takeover never finished while its seals took over 1 s, on either backend: each attempt timed out and dropped the late answer. A full-size run whose seals stayed held found it; `SwitchTrapsTest.aTakeoverFinishesThoughEverySealTakesThreeSeconds`.
