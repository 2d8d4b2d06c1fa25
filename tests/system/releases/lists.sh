# As fill.sh, for access lists. They let user 1003 into `granted` and `team`, and keep that user out of `denied`.
set -e
umask 022
mkdir -p lists/team
cd lists
echo granted >granted
echo denied >denied
chmod go= granted team
setfacl -m u:1003:r,g:2000:rw granted
setfacl -m u:1003:- denied
setfacl -m u:1003:rx,d:u:1003:rx,d:o::- team
echo inherited >team/inherited
