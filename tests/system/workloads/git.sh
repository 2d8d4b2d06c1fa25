export GIT_{AUTHOR,COMMITTER}_{NAME=A,EMAIL=a@b,DATE=2020-01-01T00:00:00Z} GIT_CONFIG_GLOBAL=/dev/null
git init -qb main one; cd one
for n in $(seq 30); do mkdir -p d$((n % 4)); seq "$n" 200 >d$((n % 4))/f"$n"; done
git add .; git commit -qm first
git checkout -qb side; echo side >>d1/f1; git mv d2 moved; git commit -qam side
git checkout -q main; sed -i 1d d1/f1; git commit -qam main; git merge -q --no-edit side
git gc -q; git fsck; git grep -c 199 | cksum
git clone -q --no-local . ../two; cd ../two
echo more >>d1/f5; git stash -q; git stash pop -q; git status --short; git log --format=%H
