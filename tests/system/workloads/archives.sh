mkdir -p tree/{a,b}; seq 50000 >tree/a/big; echo small >tree/b/small; ln tree/a/big tree/hard; ln -s a/big tree/soft
chmod 640 tree/b/small; setfattr -n user.colour -v blue tree/b/small; find tree -exec touch -hd 2020-01-01 {} +
show() { (cd "$1"; find . ! -type d -printf '%p %y %m %n %s %T@\n' | sort; cksum hard; getfattr -d b/small); }
tar --xattrs -czf tree.tgz tree; mkdir unpacked; tar --xattrs -xf tree.tgz -C unpacked; show unpacked/tree
rsync -aHX tree/ mirror; show mirror
echo more >>tree/a/big; rm tree/soft; rsync -aHX --delete --no-whole-file tree/ mirror; diff -r tree mirror
