# Pools of threads and of processes over many small files: git grep, Python and Node
create() {
  text_tree 3000
  git init -q
  git add tree
  cat >pools.py <<'END'
import concurrent.futures as futures, glob, hashlib
def digest(path): return hashlib.sha256(open(path, "rb").read()).hexdigest()
if __name__ == "__main__":
    paths = sorted(glob.glob("tree/*/*"))
    print(*futures.ThreadPoolExecutor(8).map(digest, paths), *futures.ProcessPoolExecutor(4).map(digest, paths, chunksize=10))
END
  cat >copy.js <<'END'
const fs = require("fs").promises;
(async () => { for (const folder of await fs.readdir("tree")) {
  await fs.mkdir(`copy/${folder}`, {recursive: true});
  const copy = async name => fs.writeFile(`copy/${folder}/${name}`, await fs.readFile(`tree/${folder}/${name}`));
  await Promise.all((await fs.readdir(`tree/${folder}`)).map(copy));
} })();
END
}
edit() { edit_text_tree "$1"; }
work() { git grep -c 77 >counts; /usr/bin/python3 pools.py >digests; node copy.js; }
check() { cksum counts digests; diff -r tree copy; }
