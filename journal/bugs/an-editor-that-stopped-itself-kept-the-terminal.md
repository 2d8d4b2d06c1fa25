# An editor that stopped itself kept the terminal

Bug: term12
Found by: a tester of a job's input and output

**How it showed.** A program in raw mode read Ctrl-Z and stopped itself, or its group with `SIGSTOP`. No prompt came, and under `ahead shell` no
further key helped.

**Cause.** The user's shell waits for `ahead run`, which stopped only if it got a `SIGTSTP` of its own.

**Fix.** The supervisor tells `ahead run` that the command is stopped, once that cannot be undone. `ahead run` looks for itself, and stops if it has
the terminal. With `--wait` it hears by `SIGCHLD`.

Rejected on paper: having the supervisor send the stop signal. After an ordinary Ctrl-Z and a quick `fg`, that could stop the job a second time.

**Cost.** That prompt takes up to a second. If an outsider stops and continues the command alone, `ahead run` stays stopped until `fg`, as `script`
does.

**Test.** `test_an_editor_that_stops_itself_at_control_z_gives_the_prompt_back`.
