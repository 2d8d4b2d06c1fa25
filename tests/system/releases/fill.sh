# Run on a share's mount, this makes one of everything that a store can hold. 0.1.tar.xz was made with it:
# see README.md. Run on local disk, it makes the tree to compare with.
set -e
umask 022
mkdir -p project/rtl/empty
cd project
seq 40000 >rtl/long                                                    # several blocks, under an index
echo patched | dd of=rtl/long bs=1 seek=70000 conv=notrunc status=none # kept as a patch on its old block
ln rtl/long twin
ln -s rtl/long link
mkfifo pipe
truncate -s 20M sparse
echo end >>sparse
echo plan >private
/usr/bin/python3 -c 'import os; os.setxattr("private", "user.note", b"kept")'
chmod 600 private
chmod 2750 rtl
for i in $(seq 100); do echo "$i" >rtl/f"$i"; done
find . -exec touch -h -d '2020-02-03 04:05:06.789 UTC' {} +
