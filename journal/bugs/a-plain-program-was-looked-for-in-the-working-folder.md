# A plain program was looked for in the working folder

Found by: a reading of the code

**How it showed.** A job ran a set-user-id program of local disk as `/proc/self/fd/FOLDER/NAME`. The program of that name in the working folder ran instead.

**Cause.** The walk leaves a path that is relative to the open folder, and only that path was given to the process that starts plain programs.

**Fix.** The folder's own path is put in front.

**Cost.** None.

**Test.** `test_a_plain_program_is_started_from_the_open_folder_that_names_it`.
