package fabric

const detourBit = 1 << 16
