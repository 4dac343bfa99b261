# Spare time
