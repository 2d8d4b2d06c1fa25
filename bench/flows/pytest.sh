# pytest with four workers, temporary folders and subprocesses
create() {
  edit 0
  for n in $(seq 40); do
    echo "import subprocess, pytest, common
@pytest.mark.parametrize('k', range(10))
def test_copy(tmp_path, k):
    (tmp_path / 'a').write_text(str($n * k * common.SCALE))
    assert int(subprocess.check_output(['cat', tmp_path / 'a'])) == $n * k * common.SCALE" >"test_$n.py"
  done
}
edit() { echo "SCALE = $((10 ** $1))" >common.py; }
work() { /usr/bin/python3 -m pytest -n 4 --junitxml=report.xml; }
check() { grep -o 'failures="[0-9]*" skipped="[0-9]*" tests="[0-9]*"' report.xml; }
