# Mutation testing of the kernel

`scripts/mutation-test` runs PIT with its default mutators on `decision/kernel`. No run has been evaluated yet.
