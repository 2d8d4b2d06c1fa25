"""Linux cuts the count of copy_file_range at the file's end before it looks for an overlap."""
from harness.rigs.restart import pausing_python
from harness.rigs.stream import ahead_or_waiting


@ahead_or_waiting
def test_the_rest_of_a_file_can_be_copied_to_its_start(lab, flags):
    """P53, P104."""
    assert lab.client("office").run(pausing_python(lab, """file = os.open("file", os.O_RDWR | os.O_CREAT)
os.write(file, b"0123456789")
print(os.copy_file_range(file, file, 10, 5, 0), os.pread(file, 20, 0))"""), *flags).output == "5 b'5678956789'\n"
