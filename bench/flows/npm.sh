# npm, installing packed modules and running a test
export npm_config_update_notifier=false # it would ask the network
pack() {
  mkdir package
  echo "{\"name\": \"p$1\", \"version\": \"1.0.$2\"}" >package/package.json
  for k in $(seq 20); do echo "module.exports = $k * $1 * ($2 + 1)" >"package/f$k.js"; done
  echo "module.exports = require('./f7')" >package/index.js
  tar -czf "packed/p$1.tgz" package
  rm -r package
}
create() {
  mkdir packed
  for n in $(seq 30); do pack "$n" 0; done
  echo '{"name": "app", "version": "1.0.0", "scripts": {"test": "node test.js >result"}}' >package.json
  echo 'let sum = 0; for (let n = 1; n <= 30; n++) sum += require("p" + n); console.log(sum)' >test.js
}
edit() { pack 3 "$1"; }
work() { rm -rf node_modules package-lock.json; npm install --offline --no-audit ./packed/*.tgz; npm test; }
check() { cat result; }
