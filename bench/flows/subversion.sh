# Subversion: a checkout, a commit and an update
create() { text_tree 1500; svnadmin create repo; svn import -qm First tree "file://$PWD/repo/tree"; rm -r tree; }
edit() { edit_text_tree "$1"; }
work() { [[ -d tree ]] || svn checkout "file://$PWD/repo/tree"; cd tree; svn status; svn commit -m Edit; svn update -r 1; svn update; }
check() { svnadmin verify -q repo; svnlook youngest repo; cat tree/*/*.txt | cksum; }
