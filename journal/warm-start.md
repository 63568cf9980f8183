# A warm start without profiles

Nodes play switches on a private cluster before their first real one.
