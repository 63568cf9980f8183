# Bugs in the brokers

- An append's timeout was a fixed second, so a broker whose answers always took longer confirmed nothing, however often it
  was asked. The timeout now doubles. Found by rereading the resend path; `answersThatTakeLongerThanTheFirstTimeoutStillCount`.
