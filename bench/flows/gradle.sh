# Gradle, with its daemon
export GRADLE_USER_HOME=$HOME/.gradle # its default, but Java takes the home folder from /etc/passwd
create() { java_project 200; echo "apply plugin: 'java'" >build.gradle; echo "rootProject.name = 'app'" >settings.gradle; }
edit() { edit_java_project "$1"; }
work() { gradle --offline jar; }
check() { java -cp build/libs/app.jar app.Main; }
finish() { gradle --stop; }
