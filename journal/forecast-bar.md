# Foretelling the last hit
