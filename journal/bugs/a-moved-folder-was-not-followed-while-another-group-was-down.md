# A moved folder was not followed while another group was down

Bug: core6
Found by: a tester of the core

**How it showed.** After a colleague had moved a working folder, `ls ..` gave `ESTALE` and `pwd -P` the old path, if some idle process worked in a
group that was down.

**Cause.** One thread corrected the kernel's folders. After a reconnect it checked all working folders in one batch, and waited for that.

**Fix.** Each volume has its own queue and batch, and a thread while it has work.

**Cost.** A thread is started for each burst of moves.

**Test.** `test_dot_dot_follows_a_colleagues_move_while_another_group_is_down` in `tests/system/volumes/test_work_beside_a_group_down.py`.
