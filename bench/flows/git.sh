# git: a commit, a branch, a rebase and a clone
export GIT_{AUTHOR,COMMITTER}_NAME=a GIT_{AUTHOR,COMMITTER}_EMAIL=a@example.com
create() { text_tree 3000; git init -q -b main; git add -A; git commit -qm First; git gc -q; echo /copy >.git/info/exclude; }
edit() { edit_text_tree "$1"; }
work() {
  git status --short
  git checkout -B topic; git commit --allow-empty -am Topic
  git checkout main; echo more >>notes; git add notes; git commit -m Notes
  git rebase main topic; git checkout main; git merge topic; git log --stat -3
  rm -rf copy; git clone . copy
}
check() { git -C copy rev-parse 'HEAD^{tree}'; git fsck --no-dangling; }
