# Bazel, with its server
create() {
  c_project 60
  touch WORKSPACE
  cat >rules.bzl <<'END'
def _program(ctx):
    objects = []
    for source in ctx.files.srcs:
        made = ctx.actions.declare_file(source.basename + ".o")
        ctx.actions.run_shell(inputs = [source] + ctx.files.hdrs, outputs = [made], use_default_shell_env = True,
                              command = "gcc -O2 -c %s -o %s" % (source.path, made.path))
        objects.append(made)
    linked = ctx.actions.declare_file(ctx.label.name)
    ctx.actions.run_shell(inputs = objects, outputs = [linked], use_default_shell_env = True,
                          command = "gcc -o %s %s" % (linked.path, " ".join([o.path for o in objects])))
    return DefaultInfo(files = depset([linked]))
program = rule(_program, attrs = {"srcs": attr.label_list(allow_files = True), "hdrs": attr.label_list(allow_files = True)})
END
  # Bazel's own rules and platforms would be downloaded.
  printf '%s\n' 'load(":rules.bzl", "program")' 'platform(name = "here")' \
    'program(name = "app", srcs = glob(["src/*.c"]), hdrs = glob(["src/*.h"]))' >BUILD
}
edit() { edit_c_project "$1"; }
work() { bazel build //:app; }
check() { bazel-bin/app; }
finish() { bazel shutdown; }
