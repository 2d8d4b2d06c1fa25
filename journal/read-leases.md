# Read leases against guesses

**The problem.** On the plain mount over 60 ms, with everything cached, a `git status` of 4 ms took 11 s, and in a job each
command paid a round trip. The mount's 10 ms leases helped only beside the servers, and held up the whole log. We built volume
leases ([docs/leases.md](../docs/internals/leases.md)) beside guessing, and measured both.

## The choices

| Question | Chosen | Rejected, without building it |
|---|---|---|
| What is leased? | A folder, in two steps: its names, and its files | Each inode: 2,400 clients of 60,000 files are 144 million records |
| Where does a writer wait? | Its batch is undone and set aside, and judged again | In the log, which stops everybody. Or applied and hidden, which needs two versions of each row |
| How is a lease known to fit the cache? | Any server sends the folder's versions, and readers compare with those | A digest: one file that keeps changing spoils it for the whole folder |
| A client's own writes? | It withholds what a batch names until the verdict | Recalling them: a round trip for each output folder of a build |
| May the kernel cache names and attributes? | No | Its timers stand still in a suspension, and start only when the caller wakes, so no timeout is sure to end with the lease |

## The firm's load

`./dev bench leases`: three servers on one quiet machine of 32 cores, 60 ms, and 600 builds at 200,000 operations a second. Beside them
2,400 engineers, in three departments, each give a command every two seconds and save every two minutes. Half of the commands and a tenth
of the edits reach shared folders, chosen by Zipf's law. **One run of 25 s each, from no leases at all**, so the slowest 1% is of few edits, and
only two thirds of the commands were leased by its middle.

| Median; 99%, in ms | Guesses | Leases |
|---|---|---|
| A command that only reads | 67; 112 | 1.2; 77 |
| An edit in one's own folder | 77; 132 | 77; 90 |
| An edit in a shared folder | 77; 115 | 145; 157 |
| The builds' operations, 99% | 143 | 89 |
| The sequencer's thread, busy | 67% | 67% |
| All servers, cores | 7.6 | 8.1 |

The lower 99% figures with leases for builds and for one's own edits may be noise. A writer to a folder that 800 may hold pays one more round trip.

The acceptance check at half size on that machine, times local disk, the median of three rounds:

| | Cold | Warm | Incremental | No-op |
|---|---|---|---|---|
| Guesses, two runs | 1.29, 1.36 | 1.22, 1.19 | 1.18, 1.25 | 1.41, 1.39 |
| Leases, first version | 1.46 | 1.41 | **7.01** | 1.09 |
| Leases | 1.31 | 1.24 | 1.22 | 1.25 |

A build guesses from its first write on, so only the no-op build gains. Readers gain much and most writers lose nothing, so **leases are the default**.

## Wrong guesses

- **We let a holder count as reading until it had answered its recall.** The colleague who had checked the last build's output still leased
  it. So the next build's first change in each folder got a later time, was rolled back, and in the end the job waited for every time that it
  looked at. Now the answer says when the folder was last read. Only a silent holder counts to the end.
- **We took `grep -r`'s 71 ms for the cost of FUSE**, and kept a thread awake between requests. That gave 74 ms, and was never merged. It
  was 60 ms and a little: `grep` calls `fstatfs`, which asked the server.
- **The audit missed a planted bug**, a writer that does not wait for its recalls, which the simulator caught at once. The probe's paths
  led through the share's root, which was too busy to be leased. Its looks now start below that, and it is made deaf during some changes. It then
  found 38 stale reads in 20 s.
