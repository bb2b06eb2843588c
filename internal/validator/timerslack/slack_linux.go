package timerslack

/*
#include <sys/prctl.h>

enum { min_slack_nanoseconds = 2000000 };

// A thread inherits its slack, and only a privileged process may change that of another. So this runs before the Go runtime starts any.
__attribute__((constructor)) static void raise_timer_slack(void) {
	if (prctl(PR_GET_TIMERSLACK, 0, 0, 0, 0) < min_slack_nanoseconds) {
		prctl(PR_SET_TIMERSLACK, (unsigned long)min_slack_nanoseconds, 0, 0, 0);
	}
}
*/
import "C"
