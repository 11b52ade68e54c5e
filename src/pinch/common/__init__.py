"""What every role uses: errors, configuration, operating-system services and the transport."""
