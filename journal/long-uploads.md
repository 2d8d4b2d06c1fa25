# A long upload while a colleague looks

Bug: stress6, upload2 (open)

**The problem.** `cp` of 7 MB over 4 Mbit/s takes 15 s. While a colleague ran `ls` in that folder, it was rolled back again and again, and sent its bytes each time.

**The wrong guess.** From reading, we blamed the dates: a batch is late if anybody has looked since it was made, and a try takes as long as its upload. So we stopped dating after two long late tries. That changed nothing:
4 rollbacks in 52 and 59 s. `--explain` then showed that hardly any batch was late. `cp` calls `fstat` on its new file, and so has seen its time. The creation arrives seconds later, with the first megabyte, and is restamped since the colleague has listed
the folder. So the guess is wrong. The second try waits behind the first one's bytes, and is later still. Only after three failures in a row did the job stop guessing its own times.

| Option | Outcome |
|---|---|
| Stop dating after a long late try | Tried alone: no gain, as above |
| Close the batch before a large write, so that the creation travels alone | Built later: see below |
| Keep a failed batch's content on the server, so that a try takes a round trip | Not built. It needs a change of the protocol, and a limit on what a server keeps |
| Let a writer run ahead only by what the link has carried in a round trip | Not built. It would avoid the first rollback too, but every job would start slowly |
| After the first such failure, guess neither times nor dates until the backlog has gone | Chosen |

A failure counts if its batch was on its way for over 0.5 s with 128 KiB or more sent and unconfirmed. At first we counted the journal's bytes, but those include checkpoints, so every short outage passed for a narrow link. A restamp counts at once, since it has cost a rollback already. A late date counts the second time, since the first may have been an outage, after which a new date costs nothing.
Our first version took the moment after the rollback, when the journal is empty, for the end of the backlog. It now needs 2 s with no backlog and no batch long unanswered.

One run each, at 80 ms, on a busy machine:

| The colleague runs | Before: seconds, rollbacks, MB sent | After |
|---|---|---|
| `ls` each second | 38, 4, 17.5 | 21, 1, 8.6 |
| `ls` each 0.3 s | 48, 4, 22.5 | 27, 1, 12.0 |
| `ls -l` each 0.3 s | 113, 7, 52.8 | 20, 1, 8.1 |

## The first rollback

The time that `cp` had seen stayed a guess for two seconds, only because its creation shared a batch with the first megabyte. Now a write of 128 KiB or more to an empty file closes the batch first, if that batch
has shown the file's time (`send_shown_time_ahead`). A boundary may fall anywhere, so no answer changes. The guess is then open for as long as that of any small edit. With a look every second, nine copies of nine went through with no rollback.

A boundary costs checkpoints, so there is at most one such boundary unconfirmed, and none in a batch that may yet shrink.

The first test of this looked every second by the clock, for 140 s. But a look in the 40 ms that the creation is on its way rightly costs a rollback, and with the job's start put off by 0.6 to 0.95 s, 2 runs of 6 failed.
The test now cuts the link early in the content, waits for the name on the server's disk, and then looks every 0.3 s to the end.

**What is left** (upload2). A second file's creation queues behind the first one's content, and a listing meanwhile makes the time that `cp` saw truly wrong. It cannot overtake that content, or a colleague would see changes out of order.
`cp` could wait instead of guessing, but it has made all its guesses before anybody knows that the link is narrow, and `cp -r` would then take a round trip for each file with nobody looking.

The control of that test failed once in about 90 runs, and its message was lost. Over 500 more runs did not repeat it, with random stalls, pauses of each program, and sizes around the batch's expiry. It now prints what `--explain` says.
They showed that its 2 MB travel as one batch, which expires just before it arrives and is sent twice (upload1): 60 runs of 60, and 3 of 6 before the creation went ahead. That costs no rollback.
