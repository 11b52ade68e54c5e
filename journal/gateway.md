# The gateway
