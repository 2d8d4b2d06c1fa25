# A large batch of guesses about another volume aborted the server

Bug: s1
Found by: the review that listed the bugs

**How it showed.** A batch of nearly 32 MiB that guessed about another volume ended its server at an assertion.

**Cause.** The guesses were wrapped in a message to the other volume, which was then over the largest size. Making such
a message was an assertion, although peers choose what goes into many.

**Fix.** Sending too large a message closes that connection, in every program. The link between two volumes is
everybody's, so a batch with over 16 MiB of foreign guesses is refused before that, and guards and groups count towards
the size at which a message to another volume is closed.

**Cost.** None: the stock client's batches have about a tenth as much.

**Test.** `ALargeBatchOfForeignGuessesStopsNoServer` in `tests/hostile`, and
`AMessageThatIsTooLargeClosesItsConnectionAndNothingFollowsIt`.
