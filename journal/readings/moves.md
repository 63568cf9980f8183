# Addresses and members that change, in the random simulator

Seeds from 1,000,000,000 on have two more kinds of fault, `AddressChanges` and `MemberChanges`. Lower seeds draw what they did before.
