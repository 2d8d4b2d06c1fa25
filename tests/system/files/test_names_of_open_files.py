"""What /proc/self/fd calls a file of the share after the job has changed its names."""
import pytest
from harness import BIN, PYTHON, local

CHANGES = {
    "nothing": ":",
    "renamed": "mv dir/input dir/done",
    "renamed and replaced": "mv dir/input dir/done; echo next >dir/input",
    "removed": "rm dir/input",
    "removed and replaced": "rm dir/input; echo next >dir/input"}
MOVES = {
    "to another folder": "mv dir/input done; echo next >dir/input",
    "with its folder": "mv dir old; mkdir dir; echo next >dir/input",
    "and linked": "mv dir/input dir/b; ln dir/b dir/a; ln dir/b dir/c; echo next >dir/input"}
LINKS = {"own": "readlink /proc/self/fd/0",
         "parent's": "readlink /proc/$$/fd/0 </dev/null",
         "opened": f"""{PYTHON} -c 'import os; print(os.readlink("", dir_fd=os.open("/dev/fd/0", os.O_PATH | os.O_NOFOLLOW)))'"""}
FILL = "rm -rf dir old done; mkdir dir; echo first >dir/input"


def job_with_input(lab, client, script, opener="inherited"):
    (lab.scratch / "script").write_text(script if opener == "inherited" else f"exec <dir/input; {script}")
    return client.plain(f"{BIN}/ahead run -- bash -e {lab.scratch}/script <dir/input").output


@pytest.mark.parametrize("link", LINKS)
def test_an_inherited_files_link_follows_the_jobs_changes(lab, link):
    """P1, P139. `rm "$(realpath /dev/stdin)"` would remove another file."""
    client = lab.client("client", "10ms")
    for change in CHANGES.values():
        script = f"{change}; {LINKS[link]}; :"
        client.plain(FILL), local(FILL, lab.scratch)
        expected = local(f"exec <dir/input; {script}", lab.scratch).output.replace(str(lab.scratch), str(client.mount))
        assert job_with_input(lab, client, script) == expected, change


@pytest.mark.parametrize("opener", ["inherited", "opened"])
def test_a_link_never_gives_another_name_than_the_one_that_the_file_was_moved_to(lab, opener):
    """P1, P139. Where the job has lost track of the name, the link gives the file by its number."""
    client = lab.client("client", "10ms")
    for move in MOVES.values():
        client.plain(FILL)
        path, text = job_with_input(lab, client, f'{move}; path=$(readlink /dev/fd/0); echo $path; cat $path', opener).split()
        assert text == "first" and (path.endswith(("/done", "/old/input", "/dir/b")) or "/.ahead-inodes/" in path), move


def test_removing_one_of_an_inherited_files_names_does_not_give_the_other(lab):
    client = lab.client("client", "10ms")
    client.plain(f"{FILL}; ln dir/input dir/other")
    assert job_with_input(lab, client, "rm dir/input; readlink /dev/fd/0") == f"{client.mount}/dir/input (deleted)\n"


def test_an_inherited_folders_link_follows_its_rename(lab):
    client = lab.client("client", "10ms")
    client.plain(FILL)
    output = client.plain(f"{BIN}/ahead run -- sh -c 'mv dir old; mkdir dir; readlink /proc/self/fd/3' 3<dir").output
    assert output == f"{client.mount}/old\n"


@pytest.mark.parametrize("opener", ["inherited", "opened"])
def test_a_threads_folder_gives_the_same_links_as_its_process(lab, opener):
    """P139."""
    client = lab.client("client", "10ms")
    client.plain(FILL)
    script = f"""{CHANGES["renamed and replaced"]}; cd dir
        sh -c 'exec readlink /proc/self/task/$$/fd/0 /proc/$$/task/$$/cwd'; sh -c 'exec cat /proc/self/task/$$/fd/0'
        sh -c 'exec readlink /proc/self/task/$$/exe /proc/self/exe' | uniq | wc -l"""
    assert job_with_input(lab, client, script, opener) == f"{client.mount}/dir/done\n{client.mount}/dir\nfirst\n1\n"


REPLACEMENTS = {
    "renamed": CHANGES["renamed and replaced"],
    "removed": CHANGES["removed and replaced"],
    "overwritten": "echo next >dir/new; mv dir/new dir/input",
    "moved to another folder": MOVES["to another folder"]}
PLAIN_LINK = "strace -o /dev/null readlink /dev/fd/0"


def test_a_plain_program_is_not_given_another_files_name_for_an_inherited_one(lab):
    """P1. It asks the kernel, which hears nothing of a job's renames by itself."""
    client = lab.client("client", "10ms")
    expected = {":": "dir/input", MOVES["with its folder"]: "old/input"}
    expected |= dict.fromkeys(REPLACEMENTS.values(), "dir/input (deleted)")
    for change, name in expected.items():
        client.plain(FILL)
        assert job_with_input(lab, client, f"{change}; {PLAIN_LINK}") == f"{client.mount}/{name}\n", change


@pytest.mark.parametrize("flags", ["os.O_RDONLY", "os.O_PATH"])
def test_the_jobs_parent_is_not_given_another_files_name_for_what_it_has_handed_down(lab, flags):
    client = lab.client("client", "10ms")
    (lab.scratch / "parent.py").write_text(f"""import os, subprocess, sys
file = os.open("dir/input", {flags})
subprocess.run(["{BIN}/ahead", "run", "--", "sh", "-ec", sys.argv[1]], pass_fds=[file], check=True)
print(os.readlink(f"/proc/self/fd/{{file}}"))""")
    for change in REPLACEMENTS.values():
        output = client.plain(f"{FILL}; {PYTHON} {lab.scratch}/parent.py '{change}'").output
        assert output == f"{client.mount}/dir/input (deleted)\n", change
