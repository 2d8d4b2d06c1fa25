# Mercurial: a commit, and updates back and forth
export HGUSER=a
create() { text_tree 3000; hg init; hg commit -Aqm First; }
edit() { edit_text_tree "$1"; }
work() { echo more >>notes; hg status; hg commit -Am Edit; hg update 0; hg update tip; hg diff --stat -r 0; }
check() { hg verify -q; hg cat -r tip tree | cksum; }
